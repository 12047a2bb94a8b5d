# B343: A client's `chat_template` reaches the engine

- **Status:** fixed
- **Found by:** a review of 4536d6f7
- **Tests:** `TestClientsCannotControlAnEngine` in `internal/net/openaiwire`
- **Changelog:** Routers answer 400 to fields that would make an engine run a client's template or code, load its data or connect to its host.
- **Upgrade step:** Clients must not send `chat_template` or the other refused fields of docs/api.md. Put a template into the version's files.
- **Cost:** The parts of a message's content are scanned once more.

## Symptom

vLLM 0.10.2 rendered a template from the request, so a client could run any Jinja program in the API server.

## Cause

The router passes unknown fields to the engine.

## Fix

It refuses the fields that vLLM's and SGLang's request types have for templates, code, serialized tensors, adapters' paths and cache transfers. vLLM merges `chat_template_kwargs` into its own arguments, so that object is checked too, and so is `vllm_xargs`, from which its KV connector reads `kv_transfer_params`.
Dropping the fields would have answered another request than the client's. A list of allowed fields would refuse each new sampling option of an engine.

## Verification

The test covers each field on all four endpoints. The names of SGLang's fields, and `ec_transfer_params`, were not tried on an engine.
