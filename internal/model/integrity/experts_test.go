package integrity

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	modelOptFormat          = "weight:U8 weight_scale:F8_E4M3 weight_scale_2 input_scale"
	compressedTensorsFormat = "weight_packed:U8 weight_scale:F8_E4M3 weight_global_scale input_global_scale"
)

// formatExperts returns a layer with one expert for each of formats, which list the tensors of every projection.
func formatExperts(formats ...string) string {
	names := attentionTensors
	for index, format := range formats {
		for _, projection := range []string{"gate_proj", "up_proj", "down_proj"} {
			for entry := range strings.FieldsSeq(format) {
				names += fmt.Sprintf(" mlp.experts.%d.%s.%s", index, projection, entry)
			}
		}
	}
	return names
}

func TestExpertThatLacksAScaleIsSuspected(t *testing.T) {
	for _, format := range []string{modelOptFormat, compressedTensorsFormat, "weight:I8 scale:U8"} {
		complete := formatExperts(format, format, format)
		for entry := range strings.FieldsSeq(format) {
			name, _, _ := strings.Cut(entry, ":")
			withoutOne := strings.Replace(complete, " mlp.experts.1.up_proj."+entry+" ", " ", 1)
			for _, layers := range [][]string{{withoutOne}, {withoutOne, complete}, {withoutOne, withoutOne}} {
				requireSuspicion(t, newLayerFiles(t, layers), `lacks "model.layers.0.mlp.experts.1.up_proj.`+name+`"`)
			}
			reduced := strings.Replace(" "+format+" ", " "+entry+" ", " ", 1)
			requireSuspicion(t, newLayerFiles(t, []string{formatExperts(reduced, format, reduced)}), `lacks "model.layers.0.mlp.experts.0.down_proj.`+name+`"`)
		}
	}
	complete := formatExperts(modelOptFormat, modelOptFormat)
	requireSuspicion(t, newLayerFiles(t, []string{omitTensors(complete, "1.up_proj")}), `lacks "model.layers.0.mlp.experts.1.up_proj.`)
}

func TestLayerThatLacksAScaleOfItsWeightsIsSuspected(t *testing.T) {
	experts, dense := formatExperts(modelOptFormat, modelOptFormat), strings.ReplaceAll(formatExperts(compressedTensorsFormat), "experts.0.", "")
	fused := "mlp.experts.up_proj_blocks:U8 mlp.experts.up_proj_scales:U8"
	for expected, layers := range map[string][]string{
		"1.mlp.experts.0.down_proj.weight_scale_2": {experts, omitTensors(experts, "weight_scale_2")},
		"0.mlp.up_proj.weight_global_scale":        {omitTensors(dense, "up_proj.weight_global_scale"), dense},
		"1.mlp.experts.up_proj_scales":             {fused, omitTensors(fused, "scales")},
	} {
		requireSuspicion(t, newLayerFiles(t, layers), `lacks "model.layers.`+expected+`"`)
	}
}

func TestMixedQuantizationsPass(t *testing.T) {
	experts := formatExperts(modelOptFormat, modelOptFormat)
	for name, layers := range map[string][]string{
		"unquantized expert":      {formatExperts(modelOptFormat, "weight"), experts},
		"expert in FP8":           {formatExperts(modelOptFormat, "weight:F8_E4M3 weight_scale input_scale"), experts},
		"layer in MXFP4":          {experts, formatExperts("weight:U8 weight_scale:U8", "weight:U8 weight_scale:U8"), experts},
		"unquantized activations": {experts, omitTensors(experts, "input_scale"), experts},
	} {
		require.Zero(t, checkFiles(t, newLayerFiles(t, layers)), name)
	}
}
