# A module file is specific to its compiler and version, so the Fortran module is installed as source. Floe's own build
# therefore needs no Fortran compiler.
install(FILES fortran/floe.f90 fortran/floe_open_array.inc DESTINATION include/floe)
