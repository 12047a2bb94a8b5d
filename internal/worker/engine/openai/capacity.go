package openai

import (
	"context"
	"errors"
	"regexp"
	"strconv"

	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/worker/engine"
)

// capacitySource is a path at which a server describes its KV memory. parseCapacity returns the zero value for any other response.
type capacitySource struct {
	path          string
	parseCapacity func(response []byte) engine.Capacity
}

// capacitySources is keyed by modelEntry.Owner. The first source that answers applies. llama-server has none: it does
// not report whether its slots share their context, nor how many prompts it keeps in host memory.
var capacitySources = map[string][]capacitySource{
	vllmOwner:   {{"/metrics", parseVLLMCapacity}},
	sglangOwner: {{"/server_info", parseSGLangCapacity}, {"/get_server_info", parseSGLangCapacity}},
}

// GetCapacity implements engine.CapacityReporter.
func (s *server) GetCapacity() engine.Capacity { return s.capacity }

// inspectCapacity must precede the first request.
func (s *server) inspectCapacity(ctx context.Context) {
	var queryErrors []error
	for _, source := range capacitySources[s.model.Owner] {
		response, err := queryPath(ctx, s.endpoint, source.path)
		if s.capacity = source.parseCapacity(response); s.capacity != (engine.Capacity{}) {
			s.logger.Info("engine capacity", "kv_tokens", s.capacity.KVTokenCount, "cache_tokens", s.capacity.CacheTokenCount)
			return
		}
		queryErrors = append(queryErrors, err)
	}
	s.capacity = engine.DefaultCapacity()
	s.logger.Info("the engine does not report its KV memory, so only slots and the prefill backlog limit its load", "error", errors.Join(queryErrors...))
}

// newSharedCapacity describes one pool for the open streams and the cache.
func newSharedCapacity(tokenCount int, hasCache bool) engine.Capacity {
	if !hasCache {
		return engine.Capacity{KVTokenCount: tokenCount}
	}
	return engine.Capacity{KVTokenCount: tokenCount, CacheTokenCount: tokenCount}
}

var (
	vllmCacheConfigPattern = regexp.MustCompile(`(?m)^vllm:cache_config_info\{.*`)
	metricLabelPattern     = regexp.MustCompile(`(\w+)="([^"]*)"`)
)

// parseVLLMCapacity reads one series, because num_gpu_blocks is the sum over the data-parallel ranks.
func parseVLLMCapacity(metrics []byte) engine.Capacity {
	labels := map[string]string{}
	for _, match := range metricLabelPattern.FindAllSubmatch(vllmCacheConfigPattern.Find(metrics), -1) {
		labels[string(match[1])] = string(match[2])
	}
	// A missing label, or one with the value None, counts as 0.
	blockCount, _ := strconv.Atoi(labels["num_gpu_blocks"])
	blockTokenCount, _ := strconv.Atoi(labels["block_size"])
	return newSharedCapacity(blockCount*blockTokenCount, labels["enable_prefix_caching"] != "False")
}

// parseSGLangCapacity multiplies max_total_num_tokens, which is that of one data-parallel rank.
func parseSGLangCapacity(information []byte) engine.Capacity {
	fields := gjson.GetManyBytes(information, "max_total_num_tokens", "dp_size", "disable_radix_cache")
	return newSharedCapacity(int(fields[0].Int()*max(fields[1].Int(), 1)), !fields[2].Bool())
}
