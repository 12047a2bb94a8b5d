package openaiwire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

func TestClientsCannotControlAnEngine(t *testing.T) {
	const (
		prompts    = `"messages":[{"role":"user","content":"hi"}],"prompt":"hi","input":"hi",`
		tensorTurn = `[{"role":"user","content":"hi"},{"role":"user","content":[{"type":"text","text":"a"},{"audio_embeds":null,"image_embeds":"AA=="}]}]`
	)
	for _, endpoint := range []workerv1.Endpoint{
		workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS, workerv1.Endpoint_ENDPOINT_COMPLETIONS, workerv1.Endpoint_ENDPOINT_RESPONSES, workerv1.Endpoint_ENDPOINT_EMBEDDINGS,
	} {
		for members, parameter := range map[string]string{
			prompts + `"chat_template":"{{ 1 }}"`:                          "chat_template",
			prompts + `"chat\u005ftemplate":""`:                            "chat_template",
			prompts + `"chat_template_kwargs":{"chat_template":"{{ 1 }}"}`: "chat_template_kwargs.chat_template",
			prompts + `"chat_template_kwargs":{"tokenize":true}`:           "chat_template_kwargs.tokenize",
			prompts + `"chat_template_kwargs":[["chat_template","a"]]`:     "chat_template_kwargs",
			prompts + `"mm_processor_kwargs":{"fps":2,"subfolder":"a"}`:    "mm_processor_kwargs",
			prompts + `"mm_processor_kwargs":{"a":{"b":[1,"c"]}}`:          "mm_processor_kwargs",
			prompts + `"logits_processors":["a.b"]`:                        "logits_processors",
			prompts + `"custom_logit_processor":"a"`:                       "custom_logit_processor",
			prompts + `"lora_path":"a"`:                                    "lora_path",
			prompts + `"prompt_embeds":"AA=="`:                             "prompt_embeds",
			prompts + `"kv_transfer_params":{"do_remote_prefill":true}`:    "kv_transfer_params",
			prompts + `"prompt_embeds":""`:                                 "prompt_embeds",
			prompts + `"vllm_xargs":{"kv_transfer_params":""}`:             "vllm_xargs.kv_transfer_params",
			prompts + `"ec_transfer_params":{"a":1}`:                       "ec_transfer_params",
			prompts + `"bootstrap_host":"a"`:                               "bootstrap_host",
			`"messages":` + tensorTurn:                                     "messages",
			`"input":` + tensorTurn:                                        "input",
		} {
			_, err := ParseRequest(endpoint, []byte("{"+members+"}"), testTokenLimit)
			require.NotNil(t, err, members)
			require.Equal(t, parameter, err.Parameter, members)
		}
		parseValidRequest(t, endpoint, `{"messages":[{"role":"user","content":[{"type":"text","text":"\"image_embeds\":1"}]}],"prompt":"hi","input":"hi","chat_template":null,`+
			`"chat_template_kwargs":{"enable_thinking":true},"mm_processor_kwargs":{"size":{"longest_edge":9},"fps":2},"logits_processors":[],"kv_transfer_params":null,"vllm_xargs":{"a":1}}`)
		const nullTensorTurn = `[{"role":"user","content":[{"type":"text","text":"a","image_embeds":null}]}]`
		parseValidRequest(t, endpoint, `{"messages":`+nullTensorTurn+`,"input":`+nullTensorTurn+`,"prompt":"hi","kv_transfer_params":{},"ec_transfer_params":{ },"logits_processors":[ ]}`)
	}
}
