package openai

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestCapacityIsReadFromEachEnginesDescription(t *testing.T) {
	const vllmSeries = "# HELP vllm:cache_config_info Information\nother{block_size=\"1\"} 1\nvllm:cache_config_info"
	for _, example := range []struct {
		owner, response string
		expected        engine.Capacity
	}{
		{vllmOwner, vllmSeries + `{block_size="16",enable_prefix_caching="True",num_gpu_blocks="100",num_gpu_blocks_override="None"} 1.0`, engine.Capacity{KVTokenCount: 1600, CacheTokenCount: 1600}},
		{vllmOwner, vllmSeries + `{block_size="16",enable_prefix_caching="False",num_gpu_blocks="100"} 1.0`, engine.Capacity{KVTokenCount: 1600}},
		{vllmOwner, vllmSeries + `{block_size="16",num_gpu_blocks="None"} 1.0`, engine.Capacity{}},
		{sglangOwner, `{"max_total_num_tokens":1000,"dp_size":2,"disable_radix_cache":false}`, engine.Capacity{KVTokenCount: 2000, CacheTokenCount: 2000}},
		{sglangOwner, `{"max_total_num_tokens":1000,"disable_radix_cache":true}`, engine.Capacity{KVTokenCount: 1000}},
		{sglangOwner, ``, engine.Capacity{}},
	} {
		require.Equal(t, example.expected, capacitySources[example.owner][0].parseCapacity([]byte(example.response)), example.response)
	}
}

func TestVLLMReportsItsKVMemory(t *testing.T) {
	t.Parallel()
	loaded := loadRealServer(t, withArguments(enginetest.GetVLLMServer(t), "--block-size", "16", "--num-gpu-blocks-override", "8000"))
	require.Equal(t, engine.Capacity{KVTokenCount: 128_000, CacheTokenCount: 128_000}, engine.GetCapacity(loaded))
}
