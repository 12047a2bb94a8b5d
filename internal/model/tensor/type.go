package tensor

// Type is the name of an element type in safetensors or in GGUF.
type Type string

// The floating-point types.
const (
	BF16   Type = "BF16"
	F16    Type = "F16"
	F32    Type = "F32"
	F8E4M3 Type = "F8_E4M3"
	F8E5M2 Type = "F8_E5M2"
)

var safetensorsElementSizes = map[Type]int64{
	"BOOL": 1, "U8": 1, "I8": 1, F8E4M3: 1, F8E5M2: 1, "F8_E8M0": 1, "U16": 2, "I16": 2, F16: 2, BF16: 2,
	"U32": 4, "I32": 4, F32: 4, "U64": 8, "I64": 8, "F64": 8,
}

// typeInfo says that a type stores elementCount elements in each groupSize bytes.
type typeInfo struct {
	name         Type
	elementCount int64
	groupSize    int
}

// ggufTypes is indexed by the values of the enumeration ggml_type.
var ggufTypes = map[uint32]typeInfo{
	0: {F32, 1, 4}, 1: {F16, 1, 2}, 30: {BF16, 1, 2}, 28: {"F64", 1, 8},
	24: {"I8", 1, 1}, 25: {"I16", 1, 2}, 26: {"I32", 1, 4}, 27: {"I64", 1, 8},
	2: {"Q4_0", 32, 18}, 3: {"Q4_1", 32, 20}, 6: {"Q5_0", 32, 22}, 7: {"Q5_1", 32, 24}, 8: {"Q8_0", 32, 34},
	10: {"Q2_K", 256, 84}, 11: {"Q3_K", 256, 110}, 12: {"Q4_K", 256, 144},
	13: {"Q5_K", 256, 176}, 14: {"Q6_K", 256, 210}, 15: {"Q8_K", 256, 292},
	19: {"IQ1_S", 256, 50}, 29: {"IQ1_M", 256, 56},
	16: {"IQ2_XXS", 256, 66}, 17: {"IQ2_XS", 256, 74}, 22: {"IQ2_S", 256, 82},
	18: {"IQ3_XXS", 256, 98}, 21: {"IQ3_S", 256, 110}, 20: {"IQ4_NL", 32, 18}, 23: {"IQ4_XS", 256, 136},
	34: {"TQ1_0", 256, 54}, 35: {"TQ2_0", 256, 66}, 39: {"MXFP4", 32, 17}, 40: {"NVFP4", 64, 36},
}

// GroupSize returns the period of a type's layout in bytes: an element, or a
// quantization block with its scales. It is 1 for a type that GGUF lacks.
func (t Type) GroupSize() int {
	for _, info := range ggufTypes {
		if info.name == t {
			return info.groupSize
		}
	}
	return 1
}
