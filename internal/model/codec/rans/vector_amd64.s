#include "go_asm.h"
#include "textflag.h"

// In every kernel, SI, DI and R8 point to a plane's Values, Predictions and
// Contexts.
#define LOAD_PLANE(plane) \
	MOVQ  Plane_Values(plane), SI;      \
	MOVQ  Plane_Predictions(plane), DI; \
	MOVQ  Plane_Contexts(plane), R8;    \
	VMOVQ Plane_ContextShift(plane), X14

#define BROADCAST(instruction, value, vector) \
	MOVL        $(value), AX; \
	VMOVD       AX, X4;       \
	instruction X4, vector

#define LOAD_PAIR(instruction, first, second, vector) \
	instruction  first, AX;           \
	instruction  second, R14;         \
	VPBROADCASTD (R10)(AX*4), vector; \
	VPBROADCASTD (R10)(R14*4), Y5;    \
	VPBLENDD     $0xaa, Y5, vector, vector

// LOAD_ENTRIES sets Y6 to the 8 entries of the table R10 whose indexes are at
// address. It is faster than VPGATHERDD, which many processors run in microcode.
#define LOAD_ENTRIES(instruction, size, address) \
	LOAD_PAIR(instruction, (0*size)(address), (1*size)(address), Y6); \
	LOAD_PAIR(instruction, (2*size)(address), (3*size)(address), Y4); \
	LOAD_PAIR(instruction, (4*size)(address), (5*size)(address), Y7); \
	LOAD_PAIR(instruction, (6*size)(address), (7*size)(address), Y8); \
	VPBLENDD $0x0c, Y4, Y6, Y6; \
	VPBLENDD $0xc0, Y8, Y7, Y7; \
	VPBLENDD $0xf0, Y7, Y6, Y6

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

// R9 points to the keys, R10 to the encodings, R11 to the first byte of the output
// so far, and R13 to the states. The quotient is below 2^22, so single-precision
// division is off by at most 1.
//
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
	MOVQ Encoder_states(DX), R13
	VPCMPEQD Y10, Y10, Y10
	BROADCAST(VPBROADCASTD, 0xffff, Y11)
	BROADCAST(VPBROADCASTD, 32-const_slotBits, Y12)
	BROADCAST(VPBROADCASTD, const_slotCount-1, Y13)

nextRound:
	MOVQ (Encoder_states+8)(DX), R8

nextVector:
	VMOVDQU      -32(R13)(R8*4), Y0
	SUBQ         $16, BX
	LEAQ         (R9)(BX*1), CX
	LOAD_ENTRIES(MOVWLZX, 2, CX)
	VPAND        Y11, Y6, Y7 // Frequency
	VPSRLD       $const_encodingUncodedShift, Y6, Y8
	VPSUBD       Y8, Y12, Y4
	VPSRLVD      Y4, Y0, Y4
	VPCMPGTD     Y4, Y7, Y4 // Lanes that do not flush
	VMOVMSKPS    Y4, AX
	VPAND        Y11, Y0, Y5
	VEXTRACTI128 $1, Y5, X9
	VPACKUSDW    X9, X5, X5
	SHLL         $4, AX
	VPSHUFB      (R12)(AX*1), X5, X5
	VMOVDQU      X5, -16(R11)
	POPCNTL      AX, AX
	LEAQ         -16(R11)(AX*2), R11
	VPSRLD       $16, Y0, Y5
	VPBLENDVB    Y4, Y0, Y5, Y0
	VPSRLD       $1, Y0, Y4 // The conversion is signed
	VCVTDQ2PS    Y4, Y4
	VADDPS       Y4, Y4, Y4
	VCVTDQ2PS    Y7, Y5
	VDIVPS       Y5, Y4, Y4
	VCVTTPS2DQ   Y4, Y4 // Quotient
	VPMULLD      Y7, Y4, Y5
	VPSUBD       Y5, Y0, Y0 // Remainder
	VPSRAD       $31, Y0, Y5 // Quotient too high
	VPCMPGTD     Y0, Y7, Y9
	VPXOR        Y10, Y9, Y9 // Quotient too low
	VPSUBD       Y9, Y5, Y5
	VPADDD       Y5, Y4, Y4
	VPSIGND      Y5, Y7, Y7
	VPSUBD       Y7, Y0, Y0
	VMOVDQU      (SI)(BX*1), X5
	VPSUBW       (DI)(BX*1), X5, X5
	VPMOVZXWD    X5, Y5
	VPSLLVD      Y8, Y10, Y9
	VPANDN       Y5, Y9, Y5 // Uncoded bits
	VPSLLVD      Y8, Y4, Y4
	VPOR         Y5, Y4, Y4
	VPSLLD       $const_slotBits, Y4, Y4
	VPSRLD       $const_encodingSlotShift, Y6, Y6
	VPAND        Y13, Y6, Y6 // First slot
	VPADDD       Y6, Y0, Y0
	VPADDD       Y4, Y0, Y0
	VMOVDQU      Y0, -32(R13)(R8*4)
	SUBQ         $8, R8
	JNZ          nextVector
	TESTQ        BX, BX
	JNZ          nextRound

	SUBQ Encoder_output(DX), R11
	MOVQ R11, Encoder_outputOffset(DX)
	VZEROUPPER

done:
	RET

#define NEXT_VECTOR(label) \
	ADDQ $8, BX;                     \
	CMPQ BX, (Decoder_states+8)(DX); \
	JB   label

// A round decodes one word of each lane in several passes, because the processor
// overlaps short dependency chains much better than one long one. BX is the lane.
// R10 points to the slots, R11 to the next input, and R13 to the states. The frame
// has 4 bytes for each lane.
//
// func decodeVectors(d *Decoder, plane *Plane, start, wordCount int) (end int)
TEXT ·decodeVectors(SB), 0, $512-40
	MOVQ start+16(FP), CX
	CMPQ CX, wordCount+24(FP)
	JAE  done
	MOVQ plane+8(FP), AX
	LOAD_PLANE(AX)
	MOVQ CX, BX
	MOVQ d+0(FP), DX
	LEAQ Decoder_slots(DX), R10
	MOVQ Decoder_input(DX), R11
	MOVQ (Decoder_input+8)(DX), R9
	ADDQ R11, R9                   // The end of the input
	LEAQ ·refillShuffles(SB), R12
	MOVQ Decoder_states(DX), R13
	BROADCAST(VPBROADCASTD, const_contextCount-1, Y10)
	BROADCAST(VPBROADCASTD, 0xffff, Y11)
	BROADCAST(VPBROADCASTD, 2*const_maxLevel, Y12)
	BROADCAST(VPBROADCASTD, const_slotCount-1, Y13)

nextRound:
	LEAQ (SI)(BX*2), SI
	LEAQ (DI)(BX*2), DI
	LEAQ (R8)(BX*2), R8
	XORQ BX, BX

computeIndexes:
	VMOVDQU        (R13)(BX*4), Y0
	VPMOVZXWD      (R8)(BX*2), Y4
	VPSRLD         X14, Y4, Y4
	VPAND          Y10, Y4, Y4
	VPSLLD         $const_slotBits, Y4, Y4
	VPAND          Y13, Y0, Y5
	VPOR           Y5, Y4, Y4
	VMOVDQU        Y4, (SP)(BX*4)
	NEXT_VECTOR(computeIndexes)
	XORQ BX, BX

decodeSymbols:
	LEAQ           (SP)(BX*4), R15
	LOAD_ENTRIES(MOVL, 4, R15) // Slot
	VMOVDQU        (R13)(BX*4), Y0
	VPSRLD         $(const_slotLevelShift-1), Y6, Y8
	VPAND          Y12, Y8, Y8 // Number of uncoded bits
	VPSRLD         $const_slotBits, Y0, Y7
	VPSRLVD        Y8, Y7, Y9 // Quotient
	VPSRLD         $const_slotFrequencyShift, Y6, Y4
	VPAND          Y13, Y4, Y4
	VPMULLD        Y9, Y4, Y4
	VPAND          Y13, Y6, Y5
	VPADDD         Y9, Y5, Y5
	VPADDD         Y4, Y5, Y0
	VMOVDQU        Y0, (R13)(BX*4)
	VPSRAD         $const_slotHighBitsShift, Y6, Y6
	VPSUBD         Y9, Y6, Y6
	VPSLLVD        Y8, Y6, Y6
	VPADDD         Y7, Y6, Y6
	VPAND          Y11, Y6, Y6 // Difference
	VEXTRACTI128   $1, Y6, X7
	VPACKUSDW      X7, X6, X6
	VPADDW         (DI)(BX*2), X6, X6
	VMOVDQU        X6, (SI)(BX*2)
	NEXT_VECTOR(decodeSymbols)
	XORQ BX, BX

refillStates:
	VMOVDQU        (R13)(BX*4), Y0
	VPAND          Y11, Y0, Y4
	VPCMPEQD       Y4, Y0, Y4 // Lanes that refill
	VMOVMSKPS      Y4, AX
	SHLL           $5, AX
	VPSLLD         $16, Y0, Y5
	VPBLENDVB      Y4, Y5, Y0, Y0
	VBROADCASTI128 (R11), Y5
	VPSHUFB        (R12)(AX*1), Y5, Y5
	VPOR           Y5, Y0, Y0
	POPCNTL        AX, AX
	LEAQ           (R11)(AX*2), R11
	VMOVDQU        Y0, (R13)(BX*4)
	NEXT_VECTOR(refillStates)

	ADDQ BX, CX
	CMPQ R11, R9
	JA   finish
	CMPQ CX, wordCount+24(FP)
	JB   nextRound

finish:
	SUBQ Decoder_input(DX), R11
	MOVQ R11, Decoder_inputOffset(DX)
	VZEROUPPER

done:
	MOVQ CX, end+32(FP)
	RET
