# B362: A push accepts an NVFP4 expert without a scale

- **Status:** fixed
- **Found by:** independent testing of 4536d6f7
- **Tests:** `TestExpertThatLacksAScaleIsSuspected`, `TestLayerThatLacksAScaleOfItsWeightsIsSuspected` and `TestMixedQuantizationsPass` in `internal/model/integrity`
- **Changelog:** A push refuses an expert that lacks a tensor of the other experts in its layer, and a quantized module that lacks a scale of its weights.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A checkpoint in which one expert lacked `weight_scale_2` or `input_scale` was accepted.

## Cause

The comparison knew a fixed list of tensor names, and compared only whole layers.

## Fix

Two rules need no architecture. An expert's module is suspected if its tensors, by name and type, are a strict subset of the same module's in another expert of its layer.
A quantized module is suspected if another layer has the same tensors and a further scale of the weights. Other formats have other types, so mixed precision passes.
Scales of activations may differ between layers.

## Verification

The tests remove each tensor of three formats in turn. [B360](B360-guess-stops-a-stored-version.md) has the results on published checkpoints.
