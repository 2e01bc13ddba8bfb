// Random draws that are equal with every standard library, unlike those of the std distributions.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <vector>

#include "base/duration.h"
#include "env/random.h"

namespace floe::sim {

/// Returns a value in [0, `limit`).
inline uint64_t draw_below(Random& random, uint64_t limit) { return random() % limit; }

/// Returns a value in [0, 1).
inline double draw_fraction(Random& random) { return static_cast<double>(random() >> 11) * 0x1p-53; }

inline bool draw_chance(Random& random, double probability) { return draw_fraction(random) < probability; }

/// Returns a value in [0, `limit`].
inline Duration draw_duration(Random& random, Duration limit) {
  return Duration(draw_below(random, static_cast<uint64_t>(limit.count()) + 1));
}

/// `choices` is not empty.
template <typename T>
T draw_element(Random& random, const std::vector<T>& choices) {
  return choices[draw_below(random, choices.size())];
}

template <typename T>
T draw_one_of(Random& random, std::initializer_list<T> choices) {
  return choices.begin()[draw_below(random, choices.size())];
}

}  // namespace floe::sim
