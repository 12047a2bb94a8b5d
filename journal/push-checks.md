# What a push accepts

## Problem

A push verified that origins got the bytes that it had read, and nothing about those bytes. An audit registered a Git LFS
pointer, truncated weights, an index with a missing shard, a clone's `.git/config`, and a `tokenizer.json` of which 24,801 of
87,780 bytes were wrong because the store had ignored `Range`. Every case was an absence that counted as success.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| Where to check | In workers, before a load; in the push | The push. Stored versions keep working, and the error reaches the person who has the files. |
| What is a tensor file | Its name; its signature; both | Both. By name alone, encrypted or synthetic bytes in a `.safetensors` file would be refused. By signature alone, an HTML error page or a file of zeros would pass. So a named file is refused for a broken header, text or zeros, and is otherwise opaque. |
| An index with none of its shards | Always refuse | Refuse, except a PyTorch index beside safetensors: a download of `*.json` and `*.safetensors` leaves exactly that. |
| Numbered shards | 1 to N | From 0 if a shard has that number, because some published checkpoints count that way. An index overrides the names. |
| A 200 for a `Range` request | Skip to the offset; refuse | Refuse unless the range is the whole object. Skipping reads a 5 GB shard 1,200 times. |
| `Content-Encoding: gzip` | Decode; store as is; refuse | Refuse. The listed size is the compressed one, so a manifest cannot be laid out without reading everything first, and the stored bytes are not the file. |
| S3 client | minio-go with more settings; the AWS SDK | The SDK. minio-go's chain ignores an unknown profile and `AWS_EC2_METADATA_DISABLED`, and each fix would have copied one more of the SDK's rules. The binary grows by at most 8.5 MB, and its packages initialize in 1.4 ms with 0.5 MB of heap. |

The checks read 512 bytes of each file, and the header of each tensor file.

## Coding

- Tensors were matched by name, type and shape alone, so with one file for each rank every rank was coded against the last.
  Four ranks with one changed byte each cost 75% of their size, and now under 1%. The same path wins, and otherwise the order.
- A GGUF tensor of unknown type had no length, and travelled raw. Its length is now the distance to the next tensor. A longer
  table of types would be out of date again within months. Such a file is still checked for truncation, except within its last
  tensor if no other has the same type and shape.

## What failed

The lab's checker first imported the list of excluded paths. Its own test forbids importing the system, rightly, so
`lab check --weights` needs a directory without `.git`.
