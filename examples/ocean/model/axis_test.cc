#include "ocean/model/axis.h"

#include <gtest/gtest.h>

namespace floe::ocean {
namespace {

// W957: the region from 31 to 289 degrees east, as a selection from a file with longitudes from -179 to 179.
TEST(AxisTest, RegionThatStraddlesTheFilesOriginHasNoDataInItsGap) {
  std::vector<double> values;
  for (int longitude = -179; longitude < 180; longitude += 2) {
    if (longitude < -70 || longitude > 30) {
      values.push_back(longitude);
    }
  }
  const Axis axis = *make_longitude_axis(values);
  EXPECT_FALSE(axis.is_periodic);
  EXPECT_FALSE(axis.find_interval(-30));
  EXPECT_EQ(std::pair(axis.coordinates.front(), axis.coordinates.back()), std::pair(31.0, 289.0));
  const AxisInterval interval = axis.find_interval(180).value_or(AxisInterval{});
  EXPECT_EQ(values[axis.file_indices[interval.lower_index]], 179);
  EXPECT_EQ(values[axis.file_indices[interval.upper_index]], -179);
}

}  // namespace
}  // namespace floe::ocean
