# A learned CPU share outlived its shortage

A gateway shed for seconds after its host had CPU again. A learned share now limits admission only for 200 ms after a stall.
