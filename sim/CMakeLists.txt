add_subdirectory(env)
