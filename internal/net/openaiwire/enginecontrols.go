package openaiwire

import (
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"
)

// engineControls are the extensions of vLLM and SGLang with which a client would run its own
// template or code on an engine, make it load or deserialize something, or make it connect to a host.
type engineControls struct {
	ChatTemplate       isPresent `json:"chat_template"`
	ChatTemplateKwargs struct {
		// vLLM merges these variables into its own arguments for the template.
		ChatTemplate isPresent `json:"chat_template"`
		Tokenize     isSet     `json:"tokenize"`
	} `json:"chat_template_kwargs"`
	MultimodalProcessorKwargs hasString `json:"mm_processor_kwargs"`
	LogitsProcessors          isSet     `json:"logits_processors"`
	CustomLogitProcessor      isSet     `json:"custom_logit_processor"`
	LoRAPath                  isSet     `json:"lora_path"`
	PromptEmbeds              isPresent `json:"prompt_embeds"`
	KVTransferParams          isSet     `json:"kv_transfer_params"`
	ECTransferParams          isSet     `json:"ec_transfer_params"`
	BootstrapHost             isSet     `json:"bootstrap_host"`
	VLLMExtraArguments        struct {
		// vLLM passes the top-level field to its KV connector as a member of this object.
		KVTransferParams isPresent `json:"kv_transfer_params"`
	} `json:"vllm_xargs"`
}

func (b *requestBody) checkEngineControls() *RequestError {
	const (
		templateReason = "the chat template is part of the model's version"
		codeReason     = "clients cannot run code on an engine"
		loadReason     = "clients cannot make an engine load files or serialized tensors"
		hostReason     = "clients cannot make an engine exchange its caches with a host"
	)
	for _, control := range []struct {
		isUsed       bool
		name, reason string
	}{
		{bool(b.ChatTemplate), "chat_template", templateReason},
		{bool(b.ChatTemplateKwargs.ChatTemplate), "chat_template_kwargs.chat_template", templateReason},
		{bool(b.ChatTemplateKwargs.Tokenize), "chat_template_kwargs.tokenize", templateReason},
		{bool(b.MultimodalProcessorKwargs), "mm_processor_kwargs", "it has a string, which can name a template or a file"},
		{bool(b.LogitsProcessors), "logits_processors", codeReason},
		{bool(b.CustomLogitProcessor), "custom_logit_processor", codeReason},
		{bool(b.LoRAPath), "lora_path", loadReason},
		{bool(b.PromptEmbeds), "prompt_embeds", loadReason},
		{b.Messages.hasTensor, "messages", loadReason},
		{b.Input.hasTensor, "input", loadReason},
		{bool(b.KVTransferParams), "kv_transfer_params", hostReason},
		{bool(b.VLLMExtraArguments.KVTransferParams), "vllm_xargs.kv_transfer_params", hostReason},
		{bool(b.ECTransferParams), "ec_transfer_params", hostReason},
		{bool(b.BootstrapHost), "bootstrap_host", hostReason},
	} {
		if control.isUsed {
			return newParameterError(control.name, "is refused, because %s", control.reason)
		}
	}
	return nil
}

// isPresent is true for any JSON value but null.
type isPresent bool

// UnmarshalJSON implements json.Unmarshaler.
func (p *isPresent) UnmarshalJSON(encoded []byte) error {
	*p = encoded[0] != 'n'
	return nil
}

// hasString is true for a JSON value that is a string, or has one at any depth. The names of members do not count.
type hasString bool

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (h *hasString) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	for depth := decoder.StackDepth(); ; {
		token, err := decoder.ReadToken()
		if kind, length := decoder.StackIndex(decoder.StackDepth()); token.Kind() == '"' && (kind != '{' || length%2 == 0) {
			*h = true
		}
		if err != nil || decoder.StackDepth() == depth {
			return err
		}
	}
}

// hasTensorPart reports whether a message's content has a part that vLLM passes to torch.load.
func hasTensorPart(content []byte) bool {
	return content[0] == '[' && hasTensorMember(gjson.ParseBytes(content))
}

func hasTensorInItems(items []byte) bool {
	for _, item := range gjson.ParseBytes(items).ForEach {
		if content := item.Get("content"); content.IsArray() && hasTensorMember(content) {
			return true
		}
	}
	return false
}

func hasTensorMember(parts gjson.Result) bool {
	for _, part := range parts.ForEach {
		for name, value := range part.ForEach {
			if value.Type != gjson.Null && strings.HasSuffix(name.Str, "_embeds") {
				return true
			}
		}
	}
	return false
}
