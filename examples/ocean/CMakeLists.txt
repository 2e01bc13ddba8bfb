add_subdirectory(model)
add_subdirectory(io)

# Only the program links libfloe: the unit tests define the C API themselves.
floe_add_library(floe_ocean floe_ocean_io)
