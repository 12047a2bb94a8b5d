# The keys of gulmora-release.yaml. All are optional, and every value here is an example. The file is limited to 1 MiB.
# The fake engine ignores engine and arguments. An engine or an argument that a worker does not allow stalls the rollout.
format_version: 1
# A key of the workers' engine.openai.commands. By default they run their `command`.
engine: vllm-0.11
# Appended to the command: --flag, --flag=value, or a flag and then its values. Placeholders are expanded.
arguments: [--max-model-len, 32768, --enable-prefix-caching]
# The model has no chat template, or serves only embeddings, so the chat probe is skipped.
base_model: false
# At most 100.
checks:
  # Required.
  - name: capital
    # The body of a chat (messages) or a completion (prompt). It is sent unstreamed, at temperature 0 unless it sets one.
    request:
      messages: [{role: user, content: "What is the capital of France?"}]
      max_tokens: 50
    # Regular expressions, in Go's syntax, that must and must not match a part of the answer's text.
    # Quote one that YAML would read as a comment or as null, such as "#### 42" or "NULL".
    expect: Paris
    forbid: Lyon
    # A pattern for the response's JSON, such as the name of a tool call.
    expect_body: '"finish_reason"'
    # The default.
    timeout: 2m
