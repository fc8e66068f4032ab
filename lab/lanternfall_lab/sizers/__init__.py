"""The `baselines` that our sizer is measured against. Entry points add them to `--sizer`.

The rest is `lanternfall frontier`. It runs a `trial` of each of several sizers, in the simulator or the quick
`fluid` model, and draws a `chart` of them beside the `hindsight` optimum. A trial may also run `foresight`.
"""
