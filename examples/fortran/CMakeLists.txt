# cmake -B build -DCMAKE_PREFIX_PATH="$(gridlink config --prefix)" && cmake --build build
cmake_minimum_required(VERSION 3.20)
project(coupled LANGUAGES C Fortran)

find_package(Gridlink REQUIRED)
find_package(MPI REQUIRED)

add_executable(ocean ocean.f90)
target_link_libraries(ocean Gridlink::gridlink MPI::MPI_Fortran)

add_executable(atmosphere atmosphere.c)
target_link_libraries(atmosphere Gridlink::gridlink MPI::MPI_C)
