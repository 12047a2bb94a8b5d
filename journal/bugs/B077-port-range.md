# B77: Some SGLang releases refuse every {port}

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestPortAndSGLangsDerivedPortAreBelowTheEphemeralRange` in `internal/worker/engine/openai`
- **Changelog:** `{port}` is from 11000 to 11999, so SGLang releases that derive a gRPC port from it start.
- **Upgrade step:** If a rule on a worker's machine names the engines' loopback ports, change it to 11000-11999. Give services there that may start after an engine other ports.
- **Cost:** none

## Symptom

Every start failed in a mock of the check that the port plus 10,000 is valid.

## Cause

Ports were above Linux's ephemeral range, from 61000.

## Fix

They are now below that range, and so are the derived ports. The lab's own ports now start above them. No real SGLang was run.

## Verification

Without the fix the test got a derived port above 71,000. `dependencies/sglang_port_out_of_range` and its control pass.
