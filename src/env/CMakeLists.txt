floe_add_library(floe_env floe_base)
