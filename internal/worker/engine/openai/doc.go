// Package openai runs an OpenAI-compatible server as a child process for each loaded
// version. Separate processes keep one version's weights and KV cache out of
// another's responses, and let old streams finish during a cutover. A drained
// vLLM can swap to another version of its profile, and vLLM and SGLang can sleep.
//
// # Starts and stops
//
// A server starts once the version is staged, no other server is loading, and every process of the stopped ones has
// exited. The worker hashes the files again after the server has read them, unless they are verified in host memory. A
// corrupt block or a stray file discards the process. A failed server restarts after 250 ms to 30 s. Its output can
// hold prompts, so after its load only the types of exceptions are logged.
//
// A start fails if the server listens beyond loopback on its port, or on the one 10,000 higher, which is SGLang's for
// gRPC. After each connection the worker verifies that the recorded socket is still the port's only one.
//
// A gulmora-reaper process adopts the server's descendants, and kills them when the server or the worker exits. On
// macOS the server's tree is its process group, and neither its CPU use nor a stopped process is detected.
//
// # A swap
//
//  1. Every rank fills its parameters with NaN, runs vLLM's reload_weights, and reports the directory that it read and
//     any parameter that still has a NaN or has moved.
//  2. Every rank zeroes its KV cache. The worker changes cache_salt, and resets the prefix cache.
//  3. If the chat template or the generation defaults differ, the API server reads them again. The plugin then follows
//     a completion and a chat to the engine's input, and compares them with what a start would read.
//  4. The worker takes a fingerprint: digests of the parameters and of the tensors derived from them, and 176 logprobs,
//     16 of them from decoding. The logprobs of prefill and of decoding must each agree within 0.01 on average.
//
// These calls need VLLM_SERVER_DEV_MODE, and vLLM does not authenticate them, so the command must use {socket}. The
// template counts toward the profile with --chat-template, several API servers, gpt-oss, Mistral's tokenizer or a
// processor. safetensors 0.8.0 leaks 64 bytes for each tensor in each swap.
//
// # Sleep
//
// vLLM gets /sleep?level=1 and /wake_up, and SGLang /release_memory_occupation and /resume_memory_occupation. Both
// answer 200 even if they have freed nothing, so the worker measures the devices: through each rank's driver on vLLM,
// and nvidia-smi on SGLang. SGLang's fingerprint is the checksum of /weights_checker with the same logprobs.
//
// # Resumption
//
// Resumption needs the token IDs of streamed chats, which vLLM 0.10.2 or later and llama-server report. The worker
// recognizes them by owned_by in /v1/models. Without the plugin, it learns of vLLM's reasoning parser only from the
// command, or from the server's log at level INFO.
//
// No stream resumes if it samples with a seed, or has images, tools that the engine runs, several choices or prompts,
// logprobs, echo, a frequency or presence penalty, bad_words, beam search, vllm_xargs, return_token_ids,
// truncate_prompt_tokens or continuous_usage_stats. Structured output and a forced tool_choice resume on vLLM 0.10.2,
// or without a reasoning parser.
//
// llama-server, and vLLM without the plugin, have further exceptions:
//
//   - Reasoning, tools, grammars, min_tokens, unknown fields, and over 1,024 stop sequences (over one on a vLLM after
//     0.10.2).
//   - On llama-server: a completion whose stop is not an array; a stream past a context shift; sampled requests if the
//     server has --seed; chats if it has --reasoning-budget; and all requests with a default grammar, a reverse prompt,
//     Mirostat or --special.
//   - On vLLM: all chats if it has --reasoning-parser.
//   - Tokens that had no event. At temperature 0, llama-server generates them again. A sampled stream resumes there
//     only if its text determines them.
//
// A template that has the date renders another prompt after midnight UTC, so an open chat cannot resume then. Usage,
// stop sequences and token limits apply to the whole response. Only with the plugin do tool calls keep their IDs, and
// later chunks their nonstandard fields.
//
// # llama-server
//
// Each start compares the logprobs after a prefill with those after decoding. If they differ, a greedy stream uses no
// prompt cache, does not migrate, and resumes by decoding its tokens again. The worker disables mapped files, through
// which a write to the disk would change the running model. It sends each choice of an unstreamed request, at most
// 4,096, as a request of its own, because the server reports the usage of only one. A low-priority unstreamed request
// is preempted only while the server is otherwise silent, because it would keep its slot.
package openai
