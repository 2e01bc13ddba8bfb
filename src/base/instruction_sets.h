#pragma once

// The function and all that it calls are compiled for each instruction set, and the loader selects one. Clang
// cannot combine the two attributes.
#if defined(__x86_64__) && !defined(__clang__)
#define FLOE_FOR_EACH_INSTRUCTION_SET \
  [[gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default"), gnu::flatten]]
#else
#define FLOE_FOR_EACH_INSTRUCTION_SET
#endif
