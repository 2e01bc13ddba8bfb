#include "ocean/io/netcdf_output.h"

#include <netcdf.h>

#include <array>
#include <functional>
#include <span>
#include <string>
#include <utility>
#include <vector>

namespace floe::ocean {
namespace {

using Attributes = std::vector<std::pair<const char*, std::string>>;
/// Returns the row with the given index among those of a variable. A row has the length of its last dimension.
using RowSource = std::function<std::vector<double>(size_t row_index)>;

/// Builds a file. Calls after a failure are harmless, and `close_file` returns the first error.
class Writer {
 public:
  explicit Writer(const std::filesystem::path& path) : path_(path) {
    size_t buffer_size = size_t{1} << 20;  // By default each block of the file system is a read, a seek and a write.
    record_status(nc__create(path.c_str(), NC_CLOBBER | NC_64BIT_OFFSET, 0, &buffer_size, &id_));
    record_status(nc_set_fill(id_, NC_NOFILL, nullptr));  // It would write the file twice.
  }

  void add_attributes(int variable, const Attributes& attributes) {
    for (const auto& [name, text] : attributes) {
      record_status(nc_put_att_text(id_, variable, name, text.size(), text.data()));
    }
  }

  void add_number(int variable, const char* name, double value) {
    record_status(nc_put_att_double(id_, variable, name, NC_DOUBLE, 1, &value));
  }

  /// Adds a dimension and its coordinate variable, and returns the dimension's id.
  int add_axis(const char* name, std::vector<double> values, const Attributes& attributes) {
    int dimension = -1;
    record_status(nc_def_dim(id_, name, values.size(), &dimension));
    dimension_lengths_.push_back(values.size());
    add_variable(
        name, {dimension}, [values = std::move(values)](size_t /*row_index*/) { return values; }, attributes);
    return dimension;
  }

  int add_variable(const char* name, const std::vector<int>& dimensions, RowSource get_row,
                   const Attributes& attributes) {
    int variable = -1;
    record_status(nc_def_var(id_, name, NC_DOUBLE, static_cast<int>(dimensions.size()), dimensions.data(), &variable));
    add_attributes(variable, attributes);
    variables_.push_back({variable, dimensions, std::move(get_row)});
    return variable;
  }

  Result<> close_file() {
    record_status(nc_enddef(id_));
    for (const Variable& variable : variables_) {
      write_variable(variable);
    }
    record_status(nc_close(id_));
    if (status_ != NC_NOERR) {
      return make_error(ErrorCode::kSystem, "write {}: {}", path_.string(), nc_strerror(status_));
    }
    return Ok{};
  }

 private:
  struct Variable {
    int id;
    std::vector<int> dimensions;
    RowSource get_row;
  };

  void write_variable(const Variable& variable) {
    const size_t last_axis = variable.dimensions.size() - 1;
    std::array<size_t, 4> start{};
    std::array<size_t, 4> count{1, 1, 1, 1};
    for (size_t row_index = 0; status_ == NC_NOERR; ++row_index) {
      size_t quotient = row_index;
      for (size_t axis = last_axis; axis-- > 0;) {
        start[axis] = quotient % dimension_lengths_[variable.dimensions[axis]];
        quotient /= dimension_lengths_[variable.dimensions[axis]];
      }
      if (quotient > 0) {
        return;
      }
      const std::vector<double> row = variable.get_row(row_index);
      count.at(last_axis) = row.size();
      record_status(nc_put_vara_double(id_, variable.id, start.data(), count.data(), row.data()));
    }
  }

  void record_status(int status) { status_ = status_ == NC_NOERR ? status : status_; }

  std::filesystem::path path_;
  int id_ = -1;
  int status_ = NC_NOERR;
  /// By id.
  std::vector<size_t> dimension_lengths_;
  std::vector<Variable> variables_;
};

/// `offset` is 0 for cell centres and 0.5 for faces.
int add_longitudes(Writer& writer, const char* name, const Grid& grid, double offset) {
  std::vector<double> values(grid.column_count);
  for (int column = 0; column < grid.column_count; ++column) {
    values[column] = grid.get_longitude(column + offset);
  }
  return writer.add_axis(name, values, {{"standard_name", "longitude"}, {"units", "degrees_east"}, {"axis", "X"}});
}

int add_latitudes(Writer& writer, const char* name, const Grid& grid, double offset) {
  std::vector<double> values(grid.row_count);
  for (int row = 0; row < grid.row_count; ++row) {
    values[row] = grid.get_latitude(row + offset);
  }
  return writer.add_axis(name, values, {{"standard_name", "latitude"}, {"units", "degrees_north"}, {"axis", "Y"}});
}

/// `values` has a level for each of `level_depths`, on a `grid` of every `spacing`-th column and row of the snapshot.
RowSource mask_land(const Snapshot& snapshot, std::span<const double> values, const Grid& grid, int spacing,
                    const std::vector<double>& level_depths) {
  return [=, &snapshot](size_t row_index) {
    const int row = static_cast<int>(row_index % grid.row_count);
    const double level_depth = level_depths[row_index / grid.row_count];
    std::vector<double> masked(grid.column_count);
    for (int column = 0; column < grid.column_count; ++column) {
      const double depth = snapshot.depth[snapshot.grid.get_cell_index(column * spacing, row * spacing)];
      masked[column] = level_depth < depth ? values[row_index * grid.column_count + column] : NC_FILL_DOUBLE;
    }
    return masked;
  };
}

void add_volume_fields(Writer& writer, const Snapshot& snapshot, int time) {
  const VolumeSnapshot& volume = *snapshot.volume;
  const std::vector<double>& interfaces = volume.interface_depths;
  std::vector<double> depths;
  for (size_t level = 0; level + 1 < interfaces.size(); ++level) {
    depths.push_back((interfaces[level] + interfaces[level + 1]) / 2);
  }
  const int level_axis = writer.add_axis(
      "level", depths, {{"standard_name", "depth"}, {"units", "m"}, {"positive", "down"}, {"axis", "Z"}});
  writer.add_axis("interface", interfaces, {{"standard_name", "depth"}, {"units", "m"}, {"positive", "down"}});
  Grid grid = snapshot.grid;
  grid.column_count = volume.column_count;
  grid.row_count = volume.row_count;
  grid.longitude_spacing *= volume.spacing;
  grid.latitude_spacing *= volume.spacing;
  const int lon = add_longitudes(writer, "lon_3d", grid, 0);
  const int lat = add_latitudes(writer, "lat_3d", grid, 0);
  const int lon_u = add_longitudes(writer, "lon_3d_u", grid, 0.5 / volume.spacing);
  const int lat_v = add_latitudes(writer, "lat_3d_v", grid, 0.5 / volume.spacing);

  const auto add_field = [&](const char* name, int latitude, int longitude, const std::vector<double>& values,
                             const char* standard_name, const char* units) {
    const int variable = writer.add_variable(name, {time, level_axis, latitude, longitude},
                                             mask_land(snapshot, values, grid, volume.spacing, depths),
                                             {{"standard_name", standard_name}, {"units", units}});
    writer.add_number(variable, "_FillValue", NC_FILL_DOUBLE);
  };
  add_field("thetao", lat, lon, volume.temperature, "sea_water_potential_temperature", "degC");
  add_field("so", lat, lon, volume.salinity, "sea_water_salinity", "1e-3");
  add_field("uo", lat, lon_u, volume.u, "eastward_sea_water_velocity", "m s-1");
  add_field("vo", lat_v, lon, volume.v, "northward_sea_water_velocity", "m s-1");
}

}  // namespace

Result<> write_netcdf(const Snapshot& snapshot, const std::filesystem::path& path) {
  Writer writer(path);
  writer.add_attributes(
      NC_GLOBAL, {{"Conventions", "CF-1.8"},
                  {"title", snapshot.volume ? "Wind-driven, stratified ocean circulation"
                                            : "Wind-driven barotropic ocean circulation"},
                  {"source", snapshot.volume ? "floe-ocean: hydrostatic equations on a spherical C-grid"
                                             : "floe-ocean: linear shallow-water equations on a spherical C-grid"}});
  writer.add_number(NC_GLOBAL, "step_count", static_cast<double>(snapshot.step_count));
  writer.add_number(NC_GLOBAL, "time_step_seconds", snapshot.time_step);

  const int time = writer.add_axis("time", {snapshot.get_time()},
                                   {{"standard_name", "time"},
                                    {"units", "seconds since 2000-01-01 00:00:00"},
                                    {"calendar", "standard"},
                                    {"axis", "T"}});
  const int lon = add_longitudes(writer, "lon", snapshot.grid, 0);
  const int lat = add_latitudes(writer, "lat", snapshot.grid, 0);
  const int lon_u = add_longitudes(writer, "lon_u", snapshot.grid, 0.5);
  const int lat_v = add_latitudes(writer, "lat_v", snapshot.grid, 0.5);

  const auto add_field = [&](const char* name, const std::vector<int>& dimensions, const std::vector<double>& values,
                             const char* standard_name, const char* units) {
    const int variable = writer.add_variable(name, dimensions, mask_land(snapshot, values, snapshot.grid, 1, {0}),
                                             {{"standard_name", standard_name}, {"units", units}});
    writer.add_number(variable, "_FillValue", NC_FILL_DOUBLE);
  };
  add_field("depth", {lat, lon}, snapshot.depth, "sea_floor_depth_below_geoid", "m");
  add_field("eta", {time, lat, lon}, snapshot.elevation, "sea_surface_height_above_geoid", "m");
  add_field("u", {time, lat, lon_u}, snapshot.u, "barotropic_eastward_sea_water_velocity", "m s-1");
  add_field("v", {time, lat_v, lon}, snapshot.v, "barotropic_northward_sea_water_velocity", "m s-1");
  add_field("psi", {time, lat_v, lon_u}, snapshot.streamfunction, "ocean_barotropic_streamfunction", "m3 s-1");
  if (snapshot.volume) {
    add_volume_fields(writer, snapshot, time);
  }
  return writer.close_file();
}

}  // namespace floe::ocean
