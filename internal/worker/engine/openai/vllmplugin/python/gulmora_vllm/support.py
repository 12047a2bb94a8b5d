"""Tells the worker which features do not work in this version of vLLM."""
import sys

# This is vllmplugin.UnsupportedPrefix.
PREFIX = "the gulmora plugin cannot "


def report_unsupported(feature: str, cause: str) -> None:
    """Bypasses logging, whose level and format the engine's command controls."""
    print(f"{PREFIX}{feature}: {cause}", file=sys.stderr, flush=True)
