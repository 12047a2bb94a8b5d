# B44: One small compressed request grows a worker to over 2 GB

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestMillionsOfElementsCostNoMemoryEach` in `internal/worker/engine/openai`, `TestMessagesCostNoMemoryEach` in `internal/net/openaiwire`
- **Changelog:** A body with millions of content parts, tools, stop sequences, messages or members no longer exhausts a worker's or a router's memory.
- **Upgrade step:** none
- **Cost:** A body is limited to 1,024 top-level members.

## Symptom

A streamed chat with 8 million content parts grew the worker from 37 MiB to over 2 GB. It lost its link, and other clients' streams failed.

## Cause

The worker converted arrays of the body to slices with 80 bytes for each element, to decide whether the stream can resume.

## Fix

The worker iterates over content parts, and looks only at the first of `tools`, `functions` and `bad_words`. A stream with over 1,024 stop sequences
is not resumable, and a body with over 1,024 top-level members gets 400. The router had the same mistake for `messages`, which it now summarizes while
it decodes them.

## Verification

Without the fix both tests exceeded their bound on allocations. `api/content_parts_exhaust_worker` and its control pass.
