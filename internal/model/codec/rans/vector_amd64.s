#include "go_asm.h"
#include "textflag.h"

// In every kernel, SI, DI and R8 point to a plane's Values, Predictions and
// Contexts, and BX is the byte offset of the current words in them.
#define LOAD_PLANE(plane) \
	MOVQ  Plane_Values(plane), SI;      \
	MOVQ  Plane_Predictions(plane), DI; \
	MOVQ  Plane_Contexts(plane), R8;    \
	VMOVQ Plane_ContextShift(plane), X14

#define BROADCAST(instruction, value, vector) \
	MOVL        $(value), AX; \
	VMOVD       AX, X4;       \
	instruction X4, vector

#define LOAD_STATES(address) \
	VMOVDQU 0(address), Y0;  \
	VMOVDQU 32(address), Y1; \
	VMOVDQU 64(address), Y2; \
	VMOVDQU 96(address), Y3

#define STORE_STATES(address) \
	VMOVDQU Y0, 0(address);  \
	VMOVDQU Y1, 32(address); \
	VMOVDQU Y2, 64(address); \
	VMOVDQU Y3, 96(address)

// RAISE_LEVEL moves the differences Y0 whose magnitudes Y1 exceed the limit Y8
// up one level, and adds the size of a level to their keys Y2.
#define RAISE_LEVEL \
	VPCMPGTW  Y8, Y1, Y3;     \
	VPSRAW    $2, Y0, Y4;     \
	VPBLENDVB Y3, Y4, Y0, Y0; \
	VPSRLW    $2, Y1, Y1;     \
	VPAND     Y11, Y3, Y3;    \
	VPADDW    Y3, Y2, Y2

// func classifyVectors(e *Encoder, plane *Plane, alphabet *alphabet, wordCount int)
TEXT ·classifyVectors(SB), NOSPLIT, $0-32
	MOVQ wordCount+24(FP), CX
	ADDQ CX, CX
	JZ   done
	MOVQ plane+8(FP), AX
	LOAD_PLANE(AX)
	MOVQ e+0(FP), AX
	MOVQ Encoder_keys(AX), R9
	MOVQ alphabet+16(FP), AX
	VPBROADCASTW alphabet_limit(AX), Y8
	VPBROADCASTW alphabet_bias(AX), Y9
	VPBROADCASTW alphabet_mask(AX), Y10
	BROADCAST(VPBROADCASTW, const_symbolsPerLevel, Y11)
	BROADCAST(VPBROADCASTW, const_contextCount-1, Y12)
	BROADCAST(VPBROADCASTW, const_symbolCount, Y13)
	XORQ BX, BX

loop:
	VMOVDQU (SI)(BX*1), Y0
	VPSUBW  (DI)(BX*1), Y0, Y0
	VPSRAW  $15, Y0, Y1
	VPXOR   Y0, Y1, Y1
	VMOVDQU (R8)(BX*1), Y2
	VPSRLW  X14, Y2, Y2
	VPAND   Y12, Y2, Y2
	VPMULLW Y13, Y2, Y2
	RAISE_LEVEL
	RAISE_LEVEL
	RAISE_LEVEL
	VPADDW  Y9, Y0, Y0
	VPAND   Y10, Y0, Y0
	VPADDW  Y2, Y0, Y0
	VMOVDQU Y0, (R9)(BX*1)
	ADDQ    $32, BX
	CMPQ    BX, CX
	JB      loop
	VZEROUPPER

done:
	RET

// ENCODE_VECTOR encodes 8 words. R9 points to the keys, R10 to the encodings,
// and R11 to the first byte of the output so far.
//
// The quotient is below 2^22, so single-precision division is off by at most 1.
#define ENCODE_VECTOR(state, offset) \
	VPMOVZXWD    offset(R9)(BX*1), Y4;     \
	VPCMPEQD     Y5, Y5, Y5;               \
	VPXOR        Y6, Y6, Y6;               \
	VPGATHERDD   Y5, (R10)(Y4*4), Y6;      \
	VPAND        Y11, Y6, Y7;              /* frequency */ \
	VPSRLD       $const_encodingUncodedShift, Y6, Y8; \
	VPSUBD       Y8, Y12, Y4;              \
	VPSRLVD      Y4, state, Y4;            \
	VPCMPGTD     Y4, Y7, Y4;               /* lanes that do not flush */ \
	VMOVMSKPS    Y4, AX;                   \
	VPAND        Y11, state, Y5;           \
	VEXTRACTI128 $1, Y5, X9;               \
	VPACKUSDW    X9, X5, X5;               \
	SHLL         $4, AX;                   \
	VPSHUFB      (R12)(AX*1), X5, X5;      \
	VMOVDQU      X5, -16(R11);             \
	POPCNTL      AX, AX;                   \
	LEAQ         -16(R11)(AX*2), R11;      \
	VPSRLD       $16, state, Y5;           \
	VPBLENDVB    Y4, state, Y5, state;     \
	VPSRLD       $1, state, Y4;            /* the conversion is signed */ \
	VCVTDQ2PS    Y4, Y4;                   \
	VADDPS       Y4, Y4, Y4;               \
	VCVTDQ2PS    Y7, Y5;                   \
	VDIVPS       Y5, Y4, Y4;               \
	VCVTTPS2DQ   Y4, Y4;                   /* quotient */ \
	VPMULLD      Y7, Y4, Y5;               \
	VPSUBD       Y5, state, state;         /* remainder */ \
	VPSRAD       $31, state, Y5;           /* quotient too high */ \
	VPCMPGTD     state, Y7, Y9;            \
	VPXOR        Y10, Y9, Y9;              /* quotient too low */ \
	VPSUBD       Y9, Y5, Y5;               \
	VPADDD       Y5, Y4, Y4;               \
	VPSIGND      Y5, Y7, Y7;               \
	VPSUBD       Y7, state, state;         \
	VMOVDQU      offset(SI)(BX*1), X5;     \
	VPSUBW       offset(DI)(BX*1), X5, X5; \
	VPMOVZXWD    X5, Y5;                   \
	VPSLLVD      Y8, Y10, Y9;              \
	VPANDN       Y5, Y9, Y5;               /* uncoded bits */ \
	VPSLLVD      Y8, Y4, Y4;               \
	VPOR         Y5, Y4, Y4;               \
	VPSLLD       $const_slotBits, Y4, Y4;  \
	VPSRLD       $const_encodingSlotShift, Y6, Y6; \
	VPAND        Y13, Y6, Y6;              /* first slot */ \
	VPADDD       Y6, state, state;         \
	VPADDD       Y4, state, state

// func encodeVectors(e *Encoder, plane *Plane, wordCount int)
TEXT ·encodeVectors(SB), NOSPLIT, $0-24
	MOVQ wordCount+16(FP), BX
	ADDQ BX, BX
	JZ   done
	MOVQ plane+8(FP), AX
	LOAD_PLANE(AX)
	MOVQ e+0(FP), DX
	MOVQ Encoder_keys(DX), R9
	LEAQ Encoder_encodings(DX), R10
	MOVQ Encoder_output(DX), R11
	ADDQ Encoder_outputOffset(DX), R11
	LEAQ ·flushShuffles(SB), R12
	LEAQ Encoder_states(DX), R13
	LOAD_STATES(R13)
	VPCMPEQD Y10, Y10, Y10
	BROADCAST(VPBROADCASTD, 0xffff, Y11)
	BROADCAST(VPBROADCASTD, 32-const_slotBits, Y12)
	BROADCAST(VPBROADCASTD, const_slotCount-1, Y13)

loop:
	ENCODE_VECTOR(Y3, -16)
	ENCODE_VECTOR(Y2, -32)
	ENCODE_VECTOR(Y1, -48)
	ENCODE_VECTOR(Y0, -64)
	SUBQ $64, BX
	JNZ  loop

	STORE_STATES(R13)
	SUBQ Encoder_output(DX), R11
	MOVQ R11, Encoder_outputOffset(DX)
	VZEROUPPER

done:
	RET

// DECODE_VECTOR decodes 8 words. R10 points to the slots, and R11 to the next input.
#define DECODE_VECTOR(state, offset) \
	VPMOVZXWD      offset(R8)(BX*1), Y4;     \
	VPSRLD         X14, Y4, Y4;              \
	VPAND          Y10, Y4, Y4;              \
	VPSLLD         $const_slotBits, Y4, Y4;  \
	VPAND          Y13, state, Y5;           \
	VPOR           Y5, Y4, Y4;               \
	VPCMPEQD       Y5, Y5, Y5;               \
	VPXOR          Y6, Y6, Y6;               \
	VPGATHERDD     Y5, (R10)(Y4*4), Y6;      /* slot */ \
	VPSRLD         $(const_slotLevelShift-1), Y6, Y8; \
	VPAND          Y12, Y8, Y8;              /* number of uncoded bits */ \
	VPSRLD         $const_slotBits, state, Y7; \
	VPSRLVD        Y8, Y7, Y9;               /* quotient */ \
	VPSRLD         $const_slotFrequencyShift, Y6, Y4; \
	VPAND          Y13, Y4, Y4;              \
	VPMULLD        Y9, Y4, Y4;               \
	VPAND          Y13, Y6, Y5;              \
	VPADDD         Y9, Y5, Y5;               \
	VPADDD         Y4, Y5, state;            \
	VPAND          Y11, state, Y4;           \
	VPCMPEQD       Y4, state, Y4;            /* lanes that refill */ \
	VMOVMSKPS      Y4, AX;                   \
	SHLL           $5, AX;                   \
	VPSLLD         $16, state, Y5;           \
	VPBLENDVB      Y4, Y5, state, state;     \
	VBROADCASTI128 (R11), Y5;                \
	VPSHUFB        (R12)(AX*1), Y5, Y5;      \
	VPOR           Y5, state, state;         \
	POPCNTL        AX, AX;                   \
	LEAQ           (R11)(AX*2), R11;         \
	VPSRAD         $const_slotHighBitsShift, Y6, Y6; \
	VPSUBD         Y9, Y6, Y6;               \
	VPSLLVD        Y8, Y6, Y6;               \
	VPADDD         Y7, Y6, Y6;               \
	VPAND          Y11, Y6, Y6;              /* difference */ \
	VEXTRACTI128   $1, Y6, X7;               \
	VPACKUSDW      X7, X6, X6;               \
	VPADDW         offset(DI)(BX*1), X6, X6; \
	VMOVDQU        X6, offset(SI)(BX*1)

// func decodeVectors(d *Decoder, plane *Plane, wordCount int)
TEXT ·decodeVectors(SB), NOSPLIT, $0-24
	MOVQ wordCount+16(FP), CX
	ADDQ CX, CX
	JZ   done
	MOVQ plane+8(FP), AX
	LOAD_PLANE(AX)
	MOVQ d+0(FP), DX
	LEAQ Decoder_slots(DX), R10
	MOVQ Decoder_input(DX), R11
	MOVQ (Decoder_input+8)(DX), R9
	ADDQ R11, R9                   // The end of the input
	LEAQ ·refillShuffles(SB), R12
	LEAQ Decoder_states(DX), R13
	LOAD_STATES(R13)
	BROADCAST(VPBROADCASTD, const_contextCount-1, Y10)
	BROADCAST(VPBROADCASTD, 0xffff, Y11)
	BROADCAST(VPBROADCASTD, 2*const_maxLevel, Y12)
	BROADCAST(VPBROADCASTD, const_slotCount-1, Y13)
	XORQ BX, BX

loop:
	DECODE_VECTOR(Y0, 0)
	DECODE_VECTOR(Y1, 16)
	DECODE_VECTOR(Y2, 32)
	DECODE_VECTOR(Y3, 48)
	CMPQ R11, R9
	JA   finish
	ADDQ $64, BX
	CMPQ BX, CX
	JB   loop

finish:
	STORE_STATES(R13)
	SUBQ Decoder_input(DX), R11
	MOVQ R11, Decoder_inputOffset(DX)
	VZEROUPPER

done:
	RET
