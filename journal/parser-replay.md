# Resuming reasoning and tool calls

## Problem

A resumed stream was a `/v1/completions` request for the token IDs of the prompt and the answer. That endpoint runs no parser, so only
plain text could resume. An assistant's requests nearly all have tools or reasoning, and each pinned its worker until it ended.

## Options

| Option | Result |
| --- | --- |
| Continue the chat with the answer so far as the assistant's message | Rejected by reading. Text does not tokenize as it was generated, and vLLM's parsers see only generated tokens: `qwen3` would label the rest of the reasoning as content. |
| Parse in the worker | Not built. vLLM 0.10.2 has about 30 parsers, and their quirks are the events that clients expect. |
| Run the request again, and drop what the client has | Exact only when greedy, and the gap is the whole decode time. |
| Move only between tool calls, with a signal to the router | Planned first. It needs a link protocol change, and still does not restore a parser's state. |
| A plugin that gives the old tokens to the engine as prompt, and to the parsers as output | Chosen. It needs no knowledge of any parser, works inside a tool call, and changes no protocol. |

The plugin is an entry point on `PYTHONPATH`, because `--middleware` would have changed every command and sees only HTTP. It gives each request a
copy of the handler with its own engine client.

## What went wrong on the way

- vLLM joins tokens when a stream lags, and a parser's result depends on those boundaries. The plugin therefore detokenizes again, and feeds a
  parser one token at a time in the first attempt too. The checkpoint then needs no boundaries.
- The first version attached the IDs of consumed tokens to the next event. Some parsers withhold a whole call, and a resumable stream without
  tokens for `token_timeout` is restarted. Each consumed token is now a record that expands to nothing.
- A cluster version looked like the gate for older workers, but it rises before they upgrade. Instead a checkpoint of plain text is unchanged,
  and any other has a mark that an older worker fails to detokenize.
- `/v1/responses` has about 300 bytes of events for each token. As records they would have made checkpoints about 15 times larger, so they travel as
  templates, with a checksum in the record.
- vLLM 0.10.2 gives a message's deltas an `item_id` that its `output_item.added` does not have, so every distinct ID is mapped.
- A grammar lives in the scheduler's process, and starts after the reasoning. Without the hook that advances it, the cases with
  `response_format` and a named tool fail. Its rules differ between versions, so it is enabled only for 0.10.2.
- Frequency and presence penalties count only generated tokens. They would need a third hook, in each GPU process, and do not resume.

## Cost

CPU vLLM with `qwen3` and `hermes`, on a machine that other work overloaded. Three runs each.

| Generated tokens before the interruption | Request to first new token |
| --- | --- |
| 10 | 20-31 ms |
| 500 of reasoning | 22-36 ms |
| 2,000 of reasoning | 69-75 ms |
| 4,000 of reasoning | 175-289 ms |
| 2,000 of content | 110-170 ms |
| 2,000 of content and 500 of arguments | 230-308 ms |

The API server's CPU for each token of 16 streams was 195-201 µs with the plugin, and 179-185 µs without it and with continuous usage. These
figures precede the records for consumed tokens. Replaying runs of plain tokens as one step would shorten long replays, and was not needed.

## The engine's own defaults

A continuation applied `max_new_tokens` of generation_config.json again, so 600 tokens became 619. Reading that file would miss
`--override-generation-config`, `--config` and wrapper scripts, so the worker asks the server. vLLM names its effective limit when it rejects a
huge `min_tokens`. llama-server's `/props` reports `n_predict` as -1 whatever its arguments are, but `/completion` returns the real settings.

With a draft model, llama-server reports IDs only for the tokens that it did not accept from the draft. The worker finds the others in the vocabulary,
which `/tokenize` returns for a list of IDs.
