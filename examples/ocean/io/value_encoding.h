#pragma once

#include <absl/algorithm/container.h>

#include <cmath>
#include <vector>

namespace floe::ocean {

struct ValidRange {
  double min = -HUGE_VAL;
  double max = HUGE_VAL;

  bool contains(double value) const { return value >= min && value <= max; }
};

/// How a NetCDF variable's stored numbers represent its values.
struct ValueEncoding {
  double unsigned_modulus = 0;  ///< 2^bits for a signed type with `_Unsigned`, and otherwise 0.
  double signed_modulus = 0;    ///< 2^bits for an unsigned type whose `_Unsigned` is false, and otherwise 0.
  double scale_factor = 1;
  double add_offset = 0;
  std::vector<double> missing_values;  ///< After `apply_signedness`, as is `packed_range`.
  /// `missing_value` has less precision than the variable, and matches every value that rounds to it.
  bool has_float_missing_values = false;
  ValidRange packed_range;
  ValidRange unpacked_range;

  double apply_signedness(double stored) const {
    return stored < 0 ? stored + unsigned_modulus : stored - (2 * stored >= signed_modulus ? signed_modulus : 0);
  }

  /// Returns NaN for a missing or invalid value.
  double decode_value(double stored) const {
    const double packed = apply_signedness(stored);
    const double unpacked = packed * scale_factor + add_offset;
    const bool is_valid = packed_range.contains(packed) && unpacked_range.contains(unpacked);
    const bool is_missing =
        absl::c_linear_search(missing_values, packed) ||
        (has_float_missing_values && absl::c_linear_search(missing_values, static_cast<float>(packed)));
    return is_valid && !is_missing ? unpacked : NAN;
  }
};

}  // namespace floe::ocean
