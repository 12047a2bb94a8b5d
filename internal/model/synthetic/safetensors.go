package synthetic

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/tensor"
)

const (
	safetensorsSuffix = ".safetensors"
	regionSize        = 8 * bufferSize
	layerCount        = 16
)

// shard is a safetensors file to write.
type shard struct {
	path    string
	tensors []sourceTensor
}

// sourceTensor has a tensor's position in the base model, if there is one.
type sourceTensor struct {
	tensor.Tensor
	fileIndex int
}

type safetensorsPlanner struct {
	plan
	options Options
	base    *manifest.Source // Nil unless options.From is set.
}

// planSafetensors omits the files of the base model that are not safetensors.
func planSafetensors(options Options) (plan, error) {
	p := safetensorsPlanner{options: options}
	shards, err := p.listShards()
	if err != nil {
		return plan{}, err
	}
	for _, s := range shards {
		if err := p.addShard(s); err != nil {
			return plan{}, fmt.Errorf("%s: %w", s.path, err)
		}
	}
	return p.plan, nil
}

func (p *safetensorsPlanner) listShards() (shards []shard, err error) {
	size := p.options.Size
	if size%weightSize != 0 {
		return nil, fmt.Errorf("size %d must be even, because a BF16 weight has 2 bytes", size)
	}
	if p.options.From == "" {
		shardCount := int((size + shardSize - 1) / shardSize)
		if p.options.Recipe.IsOneFile {
			shardCount = 1
		}
		return distributeTensors(listTransformerTensors(size), shardCount), nil
	}
	if p.base, err = manifest.ScanDirectory(p.options.From); err != nil {
		return nil, err
	}
	var all []sourceTensor
	var baseSize int64
	for fileIndex, file := range p.base.Files() {
		if !strings.HasSuffix(file.Path, safetensorsSuffix) {
			continue
		}
		tensors, err := tensor.ReadHeader(manifest.FileReader{Model: p.base, FileIndex: fileIndex}, file.Size)
		if err != nil {
			return nil, fmt.Errorf("base model %s: %s: %w", p.options.From, file.Path, err)
		}
		for _, t := range tensors {
			all = append(all, sourceTensor{t, fileIndex})
			baseSize += t.Length
		}
		shards = append(shards, shard{file.Path, all[len(all)-len(tensors):]})
	}
	if len(all) == 0 {
		return nil, fmt.Errorf("base model %s has no tensor in a %s file", p.options.From, safetensorsSuffix)
	}
	if p.options.Recipe.IsResharded {
		rand.New(rand.NewPCG(p.options.Seed, 0)).Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		shards = distributeTensors(all, len(shards)+1)
	}
	return shards, p.options.validateBaseSize(baseSize)
}

// listTransformerTensors returns layers with the proportions of a Llama model. The last tensor is cut to fit size.
func listTransformerTensors(size int64) (tensors []sourceTensor) {
	const squareMatricesPerLayer = 4 + 3*3.5
	width := 8 * int64(math.Ceil(math.Sqrt(float64(size)/weightSize/layerCount/squareMatricesPerLayer)/8))
	square, feedForward := []int64{width, width}, []int64{width * 7 / 2, width}
	layer := []tensor.Tensor{
		{Name: "input_layernorm", Shape: square[:1]},
		{Name: "self_attn.q_proj", Shape: square},
		{Name: "self_attn.k_proj", Shape: square},
		{Name: "self_attn.v_proj", Shape: square},
		{Name: "self_attn.o_proj", Shape: square},
		{Name: "post_attention_layernorm", Shape: square[:1]},
		{Name: "mlp.gate_proj", Shape: feedForward},
		{Name: "mlp.up_proj", Shape: feedForward},
		{Name: "mlp.down_proj", Shape: []int64{width, feedForward[0]}},
	}
	for index := 0; size > 0; index++ {
		t := layer[index%len(layer)]
		t.Name, t.Type, t.Length = fmt.Sprintf("model.layers.%d.%s.weight", index/len(layer), t.Name), tensor.BF16, weightSize
		for _, dimension := range t.Shape {
			t.Length *= dimension
		}
		if t.Length > size {
			t.Shape, t.Length = []int64{size / weightSize}, size
		}
		size -= t.Length
		tensors = append(tensors, sourceTensor{Tensor: t})
	}
	return tensors
}

func distributeTensors(tensors []sourceTensor, shardCount int) []shard {
	shards := make([]shard, min(shardCount, len(tensors)))
	for i := range shards {
		shards[i] = shard{
			path:    fmt.Sprintf("model-%05d-of-%05d%s", i+1, len(shards), safetensorsSuffix),
			tensors: tensors[i*len(tensors)/len(shards) : (i+1)*len(tensors)/len(shards)],
		}
	}
	return shards
}

func (p *safetensorsPlanner) addShard(s shard) error {
	tensors := make([]tensor.Tensor, len(s.tensors))
	for i, source := range s.tensors {
		tensors[i] = source.Tensor
	}
	header, err := tensor.EncodeSafetensorsHeader(tensors)
	if err != nil {
		return err
	}
	fileIndex, fileSize := len(p.files), int64(len(header))
	p.regions = append(p.regions, region{manifest.Extent{FileIndex: fileIndex, Length: len(header)}, func(data []byte, part manifest.Extent) error {
		copy(data, header[part.Offset:])
		return nil
	}})
	for i, t := range tensors {
		for _, extent := range splitRange(fileIndex, t.Offset, t.Length, regionSize) {
			p.regions = append(p.regions, region{extent, func(data []byte, part manifest.Extent) error {
				return p.fillTensor(data, s.tensors[i], part.Offset-t.Offset)
			}})
		}
		fileSize += t.Length
	}
	p.files = append(p.files, manifest.File{Path: s.path, Size: fileSize})
	return nil
}

// fillTensor computes the bytes at offset within a tensor.
func (p *safetensorsPlanner) fillTensor(data []byte, source sourceTensor, offset int64) error {
	recipe, key := p.options.Recipe, fmt.Appendf(nil, "%d %s %d ", p.options.Seed, source.Name, offset)
	if p.base == nil {
		recipe.generateWeights(data, newRandom(key))
		return nil
	}
	extent := manifest.Extent{FileIndex: source.fileIndex, Offset: source.Offset + offset, Length: len(data)}
	_, err := p.base.ReadExtent(extent, data)
	if err == nil && recipe.Drift > 0 && source.Type == tensor.BF16 {
		// A key that covers the old content makes the drift independent of earlier drift with the same seed.
		recipe.addDrift(data, newRandom(slices.Concat(key, data[:min(len(data), 4096)])))
	}
	return err
}

func newRandom(key []byte) *rand.Rand { return rand.New(rand.NewChaCha8(sha256.Sum256(key))) }
