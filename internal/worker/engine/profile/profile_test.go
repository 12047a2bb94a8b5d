package profile

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/model/release"
	"github.com/gulmora/gulmora/internal/model/tensor"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func encodeShard(t *testing.T, value byte, tensors ...tensor.Tensor) []byte {
	content, err := tensor.EncodeSafetensorsHeader(tensors)
	require.NoError(t, err)
	for _, encoded := range tensors {
		content = append(content, slices.Repeat([]byte{value}, int(encoded.Length))...)
	}
	return content
}

func TestOnlyWhatAnEngineReadsAtItsStartCounts(t *testing.T) {
	newTensor := func(name string, elementType tensor.Type, shape ...int64) tensor.Tensor {
		return tensor.Tensor{Name: name, Type: elementType, Shape: shape, Length: 16}
	}
	query, key := newTensor("q", tensor.BF16, 2, 4), newTensor("k", tensor.BF16, 2, 4)
	base := enginetest.Files{
		"model.safetensors": encodeShard(t, 1, query, key), "lora/adapter.safetensors": encodeShard(t, 1, query), "pytorch_model.bin": {1},
		"adapter_model.safetensors":  encodeShard(t, 1, newTensor("lora", tensor.BF16, 8)),
		"new_embeddings.safetensors": encodeShard(t, 1, newTensor("embeddings", tensor.BF16, 8)),
		"config.json":                []byte(`{"rope_theta":10000,"_name_or_path":"a"}`), "chat_template.jinja": []byte("a"), "README.md": []byte("a"), "prompt.md": []byte("a"),
	}
	compute := func(changes enginetest.Files, command ...string) Profile {
		files := maps.Clone(base)
		maps.Copy(files, changes)
		maps.DeleteFunc(files, func(_ string, content []byte) bool { return content == nil })
		computed, err := Compute(files.StageComplete(t, enginetest.OpenStore(t)), Options{Command: append(command, "{directory}/prompt.md")})
		require.NoError(t, err)
		return computed
	}
	original := compute(nil)
	require.Equal(t, commandPart+" differs", original.DescribeDifference(compute(nil, "--fast")))
	for name, test := range map[string]struct {
		changes enginetest.Files
		// expected is the part that differs, or "".
		expected string
	}{
		"values": {enginetest.Files{"model.safetensors": encodeShard(t, 2, query, key)}, ""},
		"resharded": {enginetest.Files{
			"model.safetensors": nil, "a.safetensors": encodeShard(t, 2, key), "b.safetensors": encodeShard(t, 2, query), "model.safetensors.index.json": []byte("{}"),
		}, ""},
		"documents":         {enginetest.Files{"README.md": []byte("b"), "LICENSE": []byte("b"), release.FileName: []byte("checks: []")}, ""},
		"provenance":        {enginetest.Files{"config.json": []byte(`{ "transformers_version": "5", "rope_theta": 10000 }`)}, ""},
		"rope_theta":        {enginetest.Files{"config.json": []byte(`{"rope_theta":500000}`)}, "config.json"},
		"template":          {enginetest.Files{"chat_template.jinja": []byte("b")}, "chat_template.jinja"},
		"removed file":      {enginetest.Files{"chat_template.jinja": nil}, "chat_template.jinja"},
		"added file":        {enginetest.Files{"generation_config.json": []byte("{}")}, "generation_config.json"},
		"named document":    {enginetest.Files{"prompt.md": []byte("b")}, "prompt.md"},
		"adapter":           {enginetest.Files{"lora/adapter.safetensors": encodeShard(t, 2, query)}, "lora/adapter.safetensors"},
		"top-level adapter": {enginetest.Files{"adapter_model.safetensors": encodeShard(t, 2, newTensor("lora", tensor.BF16, 8))}, "adapter_model.safetensors"},
		"added embeddings":  {enginetest.Files{"new_embeddings.safetensors": encodeShard(t, 2, newTensor("embeddings", tensor.BF16, 8))}, "new_embeddings.safetensors"},
		"pickled weights":   {enginetest.Files{"pytorch_model.bin": {2}}, "pytorch_model.bin"},
		"missing tensor":    {enginetest.Files{"model.safetensors": encodeShard(t, 1, query)}, tensorsPart},
		"added tensor":      {enginetest.Files{"head.safetensors": encodeShard(t, 1, newTensor("head", tensor.BF16, 8))}, tensorsPart},
		"shape":             {enginetest.Files{"model.safetensors": encodeShard(t, 1, query, newTensor("k", tensor.BF16, 4, 2))}, tensorsPart},
		"type":              {enginetest.Files{"model.safetensors": encodeShard(t, 1, query, newTensor("k", tensor.F16, 2, 4))}, tensorsPart},
	} {
		changed := compute(test.changes)
		require.Equal(t, test.expected == "", original.Digest() == changed.Digest(), name)
		if test.expected != "" {
			require.Equal(t, test.expected+" differs", original.DescribeDifference(changed), name)
		}
	}
}

func TestSwappedDefaultsCountOnlyInTheFullDigest(t *testing.T) {
	base := enginetest.Files{
		"chat_template.jinja": []byte("a"), "tokenizer_config.json": []byte(`{"chat_template":"a","bos_token":"<s>"}`),
		"generation_config.json": []byte(`{"temperature":1,"bos_token_id":1}`), "additional_chat_templates/named.jinja": []byte("a"),
	}
	compute := func(changes enginetest.Files, swapsDefaults bool) Profile {
		files := maps.Clone(base)
		maps.Copy(files, changes)
		options := Options{Command: []string{"{directory}/additional_chat_templates/named.jinja"}, SwapsDefaults: swapsDefaults}
		computed, err := Compute(files.StageComplete(t, enginetest.OpenStore(t)), options)
		require.NoError(t, err)
		return computed
	}
	original := compute(nil, true)
	require.True(t, original.HasSameDefaults(compute(enginetest.Files{"README.md": []byte("b")}, true)))
	for _, test := range []struct {
		path, content string
		isSwappable   bool
	}{
		{"chat_template.jinja", "b", true},
		{"additional_chat_templates/tools.jinja", "b", true},
		{"tokenizer_config.json", `{"bos_token": "<s>", "chat_template": "b"}`, true},
		{"generation_config.json", `{"top_p":0.9,"bos_token_id":1}`, true},
		{"additional_chat_templates/named.jinja", "b", false},
		{"chat_template.json", "{}", false},
		{"tokenizer_config.json", `{"chat_template":"a","bos_token":"<b>"}`, false},
		{"generation_config.json", `{"temperature":1,"bos_token_id":2}`, false},
		{"generation_config.json", `{"temperature":1,"bos_token_id":1`, false},
	} {
		changes := enginetest.Files{test.path: []byte(test.content)}
		changed := compute(changes, true)
		require.Equal(t, test.isSwappable, original.Digest() == changed.Digest(), test)
		require.False(t, original.HasSameDefaults(changed), test)
		require.Equal(t, compute(changes, false).Digest(), changed.FullDigest(), test)
	}
}
