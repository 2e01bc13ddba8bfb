floe_add_library(floe_wire floe_env)
